// The partitions of a change: a map in key order, coloured by phase, and a searchable list.

import {createElement, createRow, formatConstant, formatCount, getElement, setChildren} from './dom.js';

const PHASES = [
  'FAILED', 'UNKNOWN', 'PENDING', 'COPYING', 'INDEXING', 'CATCHING_UP', 'VERIFYING',
  'READY', 'PREPARED', 'COMMITTED', 'UNCHANGED',
];
const MAX_ROW_COUNT = 100;

const collator = new Intl.Collator('en', {numeric: true});
const getPhaseIndex = ({phase}) => PHASES.indexOf(phase);
const countRemainingRows = ({progress}) => (progress ? Math.max(0, progress.totalRows - progress.copiedRows) : 0);

/** Returns 0 for a failed or unknown partition, 1 for an unfinished one, and 2 for any other. */
const getPhaseGroup = (entry) => ['PENDING', 'READY'].filter((phase) => getPhaseIndex(entry) >= PHASES.indexOf(phase)).length;

const COMPARATORS = {
  slowest: (first, second) =>
    getPhaseGroup(first) - getPhaseGroup(second) ||
    countRemainingRows(second) - countRemainingRows(first) ||
    getPhaseIndex(first) - getPhaseIndex(second),
  firstKey: (first, second) => first.index - second.index,
  lastKey: (first, second) => second.index - first.index,
  name: (first, second) => collator.compare(first.name, second.name),
  shard: (first, second) => first.shardId - second.shardId,
  moves: (first, second) => second.isMoving - first.isMoving,
};

export function renderPartitions({status, partitions}) {
  const entries = describePartitions(status, partitions);
  renderMap(entries);
  renderList(entries);
}

function renderMap(entries) {
  const map = getElement('partitions');
  if (map.childElementCount !== entries.length) {
    map.replaceChildren();
    entries.forEach(() => map.append(createElement('i', {})));
  }
  entries.forEach(({name, shard, phase}, index) => {
    const cell = map.children[index];
    const title = `${name}, shard ${shard}: ${formatPhase(phase)}`;
    if (cell.title !== title) {
      Object.assign(cell, {className: phase, title});
      cell.dataset.partition = name;
    }
  });
  const counts = PHASES.map((phase) => [phase, entries.filter((entry) => entry.phase === phase).length]);
  setChildren('legend', ...counts.filter(([, count]) => count > 0).map(createLegendItem));
}

function renderList(entries) {
  const query = getElement('partition-search').value.trim().toLowerCase();
  const matches = entries
    .filter(({name, phase, shardId}) =>
      name.toLowerCase().includes(query) || [formatPhase(phase), `shard ${shardId}`].includes(query))
    .sort(COMPARATORS[getElement('partition-order').value]);
  const note = [
    query ? `${formatCount(matches.length)} of ${formatCount(entries.length)} match` : formatCount(entries.length),
    matches.length > MAX_ROW_COUNT && `the list has the first ${MAX_ROW_COUNT}`,
  ];
  setChildren('partition-note', note.filter(Boolean).join('; '));
  setChildren('partition-rows', ...matches.slice(0, MAX_ROW_COUNT).map(createPartitionRow));
}

function describePartitions(status, partitions) {
  const {shards = [], unknownShardIds = []} = status.progress ?? {};
  const reports = shards.filter(({shardId}) => !unknownShardIds.includes(shardId));
  const reportsByShard = new Map(reports.map((report) => [report.shardId, report]));
  const progressById = new Map(
    reports.flatMap((report) => report.partitions).map((entry) => [entry.partitionId, entry]),
  );
  const movesByName = new Map(status.moves.map((move) => [move.partition, move]));
  return partitions.map(({partitionId, name, shardId}, index) => {
    const report = reportsByShard.get(shardId);
    const progress = progressById.get(partitionId);
    const move = movesByName.get(name);
    return {
      index,
      name,
      shardId,
      progress,
      isMoving: move !== undefined,
      shard: move ? `${move.sourceShardId} → ${move.targetShardId}` : `${shardId}`,
      phase: getPhase(status, shardId, report, progress),
      detail: report?.failure ?? (report?.waitingFor ? `waiting for ${report.waitingFor}` : ''),
    };
  });
}

function getPhase(status, shardId, report, partitionProgress) {
  if (status.state === 'ABORTED') {
    return status.reason?.startsWith(`shard ${shardId}:`) ? 'FAILED' : 'UNCHANGED';
  }
  if (status.state !== 'RUNNING') {
    return status.state;
  }
  if (report?.failure) {
    return 'FAILED';
  }
  if (report?.phase === 'COPYING') {
    return partitionProgress?.phase ?? 'PENDING';
  }
  return PHASES.includes(report?.phase) ? report.phase : 'UNKNOWN';
}

const formatPhase = (phase) => (phase === 'FAILED' ? 'shard failed' : formatConstant(phase));

function createPartitionRow({name, shard, phase, progress, detail}) {
  return createRow(
    name,
    shard,
    createElement('span', {}, createElement('i', {class: phase}), formatPhase(phase)),
    progress?.totalRows ? `${formatCount(progress.copiedRows)} of ${formatCount(progress.totalRows)}` : '',
    detail,
  );
}

function createLegendItem([phase, count]) {
  return createElement('li', {}, createElement('i', {class: phase}), `${formatPhase(phase)} ${formatCount(count)}`);
}
