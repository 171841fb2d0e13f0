# Paced shard loops

While many bulks are scattered over many nodes, a shard loop works in cycles of up to 16 ms, so that all shards share one packet per connection and one fsync.

Ten nodes on six cores, 14,000 documents/s with client ids on 300 shards, three windows of 8 s each in turn:

| Cycle | Packets/s | Fsyncs/s | Shard loops, µs per document | Bulk p50, ms |
|---|---|---|---|---|
| None | 22,800; 24,200; 23,200 | 2,830; 2,870; 2,740 | 106; 107; 111 | 12; 13; 13 |
| 8 ms | 15,500; 15,600; 15,800 | 1,030; 1,130; 1,140 | 77; 81; 79 | 47; 46; 48 |
| 16 ms | 11,300; 12,400; 11,500 | 640; 650; 680 | 62; 61; 61 | 87; 97; 88 |
