// The partitions of a change: a map in key order, coloured by phase, and a searchable list.

import {isFinal} from './changes.js';
import {createElement, createRow, formatConstant, formatCount, getElement, setChildren} from './dom.js';

const PHASES = [
  'FAILED', 'INVALID_ROWS', 'SHARD_FAILED', 'UNKNOWN', 'PENDING', 'COPYING', 'INDEXING', 'CATCHING_UP', 'VERIFYING',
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

/** The partitions of the change that was last displayed while it ran. */
let observed = {changeId: null, partitions: []};

export function renderPartitions({status, partitions}) {
  if (!isFinal(status)) {
    observed = {changeId: status.id, partitions};
  }
  const isComplete = observed.changeId === status.id;
  const entries = describePartitions(status, isComplete ? observed.partitions : partitions);
  getElement('partition-panel').hidden = entries.length === 0;
  renderMap(entries);
  renderList(entries, isComplete);
  renderMoves(status, entries);
}

/** Lists the newest of the added moves first. */
function renderMoves({moves}, entries) {
  const entriesByName = new Map(entries.map((entry) => [entry.name, entry]));
  const addedMoves = moves.filter(({reason}) => reason);
  const plannedMoves = moves.filter(({reason}) => !reason);
  getElement('moves').hidden = moves.length === 0;
  setChildren('move-note', `${formatCount(plannedMoves.length)} planned, ${formatCount(addedMoves.length)} added`);
  setChildren(
    'move-rows',
    ...[...addedMoves.toReversed(), ...plannedMoves].map(({partition, sourceShardId, targetShardId, reason}) =>
      createPartitionRow({
        phase: 'UNKNOWN',
        ...entriesByName.get(partition),
        name: partition,
        shard: `${sourceShardId} → ${targetShardId}`,
        detail: reason ? `added, because ${reason}` : 'planned at the submission',
      })),
  );
}

function renderMap(entries) {
  const map = getElement('partitions');
  if (map.childElementCount !== entries.length) {
    map.replaceChildren();
    entries.forEach(() => map.append(createElement('i', {})));
  }
  entries.forEach(({name, shard, phase}, index) => {
    const cell = map.children[index];
    const title = `${name}, shard ${shard}: ${formatConstant(phase)}`;
    if (cell.title !== title) {
      Object.assign(cell, {className: phase, title});
      cell.dataset.search = name;
    }
  });
  const counts = PHASES.map((phase) => [phase, entries.filter((entry) => entry.phase === phase).length]);
  setChildren('legend', ...counts.filter(([, count]) => count > 0).map(createLegendItem));
}

function renderList(entries, isComplete) {
  const query = getElement('partition-search').value.trim().toLowerCase();
  const compareEntries = COMPARATORS[getElement('partition-order').value];
  const isExactMatch = ({name}) => name.toLowerCase() === query;
  const matches = entries
    .filter(({name, phase, shardId}) =>
      name.toLowerCase().includes(query) || [formatConstant(phase), `shard ${shardId}`].includes(query))
    .sort((first, second) => isExactMatch(second) - isExactMatch(first) || compareEntries(first, second));
  const note = [
    query ? `${formatCount(matches.length)} of ${formatCount(entries.length)} match` : formatCount(entries.length),
    !isComplete && 'an ended change lists only those that it moved or failed on',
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
  const invalidNames = new Set(reports.flatMap((report) => report.invalidRows).map((row) => row.partition));
  const failures = status.state === 'ABORTED'
    ? [status.reason]
    : reports.filter(({failure}) => failure).map(({shardId, failure}) => `shard ${shardId}: ${failure}`);
  const failurePhases = locateFailures(failures, partitions);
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
      phase: failurePhases.get(name) ?? (invalidNames.has(name) ? 'INVALID_ROWS' : getPhase(status, report, progress)),
      detail: report?.failure ?? (report?.waitingFor ? `waiting for ${report.waitingFor}` : ''),
    };
  });
}

/** Returns phases by name: for the partition that a failure names, or else for all of its shard. */
function locateFailures(failures, partitions) {
  return new Map(failures.flatMap((failure) => {
    const named = partitions.filter(({name}) => failure.includes(`partition ${name}:`) || failure.includes(`"${name}"`));
    return named.length > 0
      ? named.map(({name}) => [name, 'FAILED'])
      : partitions.filter(({shardId}) => failure.startsWith(`shard ${shardId}:`)).map(({name}) => [name, 'SHARD_FAILED']);
  }));
}

function getPhase(status, report, partitionProgress) {
  if (status.state !== 'RUNNING') {
    return status.state === 'ABORTED' ? 'UNCHANGED' : status.state;
  }
  if (report?.phase === 'COPYING') {
    return partitionProgress?.phase ?? 'PENDING';
  }
  return PHASES.includes(report?.phase) ? report.phase : 'UNKNOWN';
}

function createPartitionRow({name, shard, phase, progress, detail}) {
  return createRow(
    name,
    shard,
    createElement('span', {}, createElement('i', {class: phase}), formatConstant(phase)),
    progress?.totalRows ? `${formatCount(progress.copiedRows)} of ${formatCount(progress.totalRows)}` : '',
    detail,
  );
}

function createLegendItem([phase, count]) {
  return createElement('li', {}, createElement('i', {class: phase}), `${formatConstant(phase)} ${formatCount(count)}`);
}
