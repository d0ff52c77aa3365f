// The slowest shards of a running change, and the rows whose correction it awaits.

import {createElement, createRow, formatCount, formatDuration, getElement, setChildren} from './dom.js';

export function renderSlowShards({status}) {
  const {slowestShards = [], unknownShardIds = [], shardCounts = {}} = status.progress ?? {};
  const unfinishedCount = (shardCounts.IDLE ?? 0) + (shardCounts.COPYING ?? 0);
  const shardCount = Object.values(shardCounts).reduce((sum, count) => sum + count, 0);
  getElement('slow-shards').hidden = slowestShards.length === 0;
  setChildren('slow-shard-note', `${unfinishedCount} of ${shardCount} are not ready`);
  setChildren(
    'slow-shard-rows',
    ...slowestShards.map((shard) => createShardRow(shard, !unknownShardIds.includes(shard.shardId))),
  );
}

function createShardRow({shardId, percent, rowsPerSecond, etaSeconds, reason, waitingFor}, isKnown) {
  return createRow(
    createElement('button', {class: 'link', 'data-search': `shard ${shardId}`}, `shard ${shardId}`),
    isKnown ? `${percent.toFixed(1)}%` : 'unknown',
    isKnown ? `${formatCount(rowsPerSecond)} rows/s` : '',
    etaSeconds ? formatDuration(etaSeconds) : 'unknown',
    reason ?? (waitingFor ? `waiting for ${waitingFor}` : ''),
  );
}

export function renderInvalidRows({status}) {
  const rows = status.progress?.invalidRows ?? [];
  getElement('invalid').hidden = rows.length === 0;
  setChildren(
    'invalid-rows',
    ...rows.map(({partition, key, sqlState, message}) => createRow(partition, key ?? 'unknown', sqlState, message)),
  );
}
