#!/bin/bash
# Runs the next line of variants.txt: partitions, rows per partition, and variants as flags@writes-per-second.
counter=/tmp/lockstep-variant-index
index=$(($(cat $counter 2>/dev/null || echo 0) + 1))
echo $index >$counter
read -r partitions rows variants < <(sed -n "${index}p" variants.txt)
[ -n "$variants" ] || exit 0
if [ "$partitions" = disk ]; then
  for _ in $(seq "$rows"); do dd if=/dev/zero of=/tmp/lockstep-disk bs=4M count=512 oflag=direct conv=fsync 2>&1 | awk 'END { printf "%s%s ", $(NF-1), $NF }'; done
  exec rm /tmp/lockstep-disk
fi
VARIANTS=$variants bin/lockstep bench rewrite --partitions "$partitions" --rows "$rows" --warmup 3 2>&1 | tail -c 1990
