#!/bin/bash
# Runs the next line of variants.txt: partitions, rows per partition, warm-up seconds, timeout, and variants as
# flags@writes-per-second. Then prints the next 1,990 bytes of all results.
counter=/tmp/lockstep-variant-index results=/tmp/lockstep-variant-results
read -r index offset < <(cat $counter 2>/dev/null || echo 1 0)
read -r partitions rows warmup timeout variants < <(sed -n "${index}p" variants.txt)
[ -p /tmp/lockstep-fifo ] || mkfifo -m 666 /tmp/lockstep-fifo
if [ -n "$variants" ]; then
  echo "# $partitions x $rows" >>$results
  VARIANTS=$variants timeout "$timeout" bin/lockstep bench rewrite --partitions "$partitions" --rows "$rows" --warmup "$warmup" 2>&1 | grep -v "^\sat " | cut -c -400 >>$results
  dd if=/dev/zero of=/tmp/lockstep-disk bs=4M count=512 oflag=direct conv=fsync 2>&1 | tail -1 >>$results
  rm /tmp/lockstep-disk
fi
tail -c +$((offset + 1)) $results | head -c 1990 | tee $results.part
echo $((index + 1)) $((offset + $(wc -c <$results.part))) >$counter
