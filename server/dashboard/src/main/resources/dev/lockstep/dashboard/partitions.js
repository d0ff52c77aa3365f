// The partition map: one cell per partition, in key order, coloured by phase.

import {createElement, formatConstant, formatCount, getElement, setChildren} from './dom.js';

const PHASES = [
  'PENDING', 'COPYING', 'INDEXING', 'CATCHING_UP', 'VERIFYING', 'READY', 'PREPARED', 'COMMITTED',
];

let renderedChangeId = null;

export function renderPartitions({status, partitions}) {
  const map = getElement('partitions');
  const isProgressMissing = status.state === 'RUNNING' && status.progress === null;
  map.classList.toggle('stale', isProgressMissing);
  setChildren(
    'partition-note',
    isProgressMissing
      ? 'no coordinator reports progress; shards continue to copy'
      : `${formatCount(partitions.length)} in key order`,
  );
  if (isProgressMissing && renderedChangeId === status.id) {
    return;
  }
  renderedChangeId = status.id;
  if (map.childElementCount !== partitions.length) {
    map.replaceChildren();
    partitions.forEach(() => map.append(createElement('i', {})));
  }
  const countsByPhase = new Map(PHASES.map((phase) => [phase, 0]));
  describeCells(status, partitions).forEach(({phase, title}, index) => {
    Object.assign(map.children[index], {className: phase, title});
    countsByPhase.set(phase, (countsByPhase.get(phase) ?? 0) + 1);
  });
  setChildren('legend', ...[...countsByPhase].map(createLegendItem));
}

function describeCells(status, partitions) {
  const reports = status.progress?.shards ?? [];
  const shardPhases = new Map(reports.map((report) => [report.shardId, report.phase]));
  const progressById = new Map(
    reports.flatMap((report) => report.partitions).map((entry) => [entry.partitionId, entry]),
  );
  return partitions.map(({partitionId, name, shardId}) => {
    const progress = progressById.get(partitionId);
    const phase = getPhase(status, shardPhases.get(shardId), progress);
    const rows = progress
      ? `, ${formatCount(progress.copiedRows)} of ${formatCount(progress.totalRows)} rows`
      : '';
    return {phase, title: `${name} on shard ${shardId}: ${formatConstant(phase)}${rows}`};
  });
}

function getPhase(status, shardPhase, partitionProgress) {
  if (status.state !== 'RUNNING') {
    return status.state;
  }
  if (shardPhase === 'IDLE' || shardPhase === 'COPYING') {
    return partitionProgress?.phase ?? 'PENDING';
  }
  return shardPhase ?? 'UNKNOWN';
}

function createLegendItem([phase, count]) {
  const label = `${formatConstant(phase)} ${formatCount(count)}`;
  return createElement('li', {}, createElement('i', {class: phase}), label);
}
