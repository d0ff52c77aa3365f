// The write latency chart. Its axis is logarithmic, so that one stall does not flatten the rest.

import {createScale, createSvgElement, createTimeLabels, formatCount, setChildren} from './dom.js';

const PLOT = {left: 62, right: 636, top: 8, bottom: 208};

export function renderLatency(series, selectedView) {
  const {points} = series;
  const activePoints = points.filter((point) => point.writeCount > 0);
  setChildren('write-note', describeLatestPoint(series));
  if (activePoints.length === 0) {
    setChildren('latency');
    return;
  }
  const timeRange = [points[0].timeMillis, points.at(-1).timeMillis];
  const minExponent = Math.floor(Math.log10(Math.min(...activePoints.map((point) => point.p50Millis))));
  const maxExponent = Math.ceil(Math.log10(Math.max(...activePoints.map((point) => point.p99Millis))));
  const scaleX = createScale(timeRange, [PLOT.left, PLOT.right]);
  const scaleExponent = createScale([minExponent, maxExponent], [PLOT.bottom, PLOT.top]);
  const exponents = Array.from({length: maxExponent - minExponent + 1}, (_, index) => minExponent + index);
  setChildren(
    'latency',
    ...(selectedView ? [createInterval(selectedView, scaleX)] : []),
    ...exponents.flatMap((exponent) => createGridLine(10 ** exponent, scaleExponent(exponent))),
    ...['p50', 'p99'].map((quantile) => createCurve(points, quantile, scaleX, scaleExponent)),
    ...createTimeLabels(...timeRange, scaleX, PLOT.bottom + 18),
  );
}

function describeLatestPoint({points, answeredGatewayCount, gatewayCount}) {
  const point = points.at(-1);
  const summary = point?.writeCount
    ? `${formatCount(point.writeCount)} writes/s, p50 ${point.p50Millis.toFixed(1)} ms,` +
      ` p99 ${point.p99Millis.toFixed(1)} ms`
    : 'no writes in the last second';
  return answeredGatewayCount === gatewayCount
    ? summary
    : `${summary} (${answeredGatewayCount} of ${gatewayCount} gateways)`;
}

function createInterval({startMillis, endMillis}, scaleX) {
  return createSvgElement('rect', {
    class: 'change-interval',
    x: scaleX(startMillis),
    y: PLOT.top,
    width: scaleX(endMillis) - scaleX(startMillis),
    height: PLOT.bottom - PLOT.top,
  });
}

function createGridLine(millis, y) {
  const label = millis >= 1000 ? `${millis / 1000} s` : `${millis.toLocaleString('en-US')} ms`;
  return [
    createSvgElement('line', {x1: PLOT.left, x2: PLOT.right, y1: y, y2: y}),
    createSvgElement('text', {x: PLOT.left - 6, y: y + 4, 'text-anchor': 'end'}, label),
  ];
}

/** A second without writes is a gap in the curve. */
function createCurve(points, quantile, scaleX, scaleExponent) {
  const segments = points.map((point, index) => {
    if (point.writeCount === 0) {
      return '';
    }
    const y = scaleExponent(Math.log10(point[`${quantile}Millis`]));
    const position = `${scaleX(point.timeMillis).toFixed(1)},${y.toFixed(1)}`;
    return points[index - 1]?.writeCount ? `L${position}` : `M${position}h0`;
  });
  return createSvgElement('path', {class: quantile, d: segments.join('')});
}
