# R4: two late mirrors that 0209a84 found were missed

## How it showed
The [review](../review-of-speed-work.md) listed the counts that went from right to wrong without folding. Most were behind a mirror whose copies are up to 49 ms late.

| what was wrong | cause | fix |
|---|---|---|
| A SYN-ACK's copy counted as a retransmission, and in one connection so did all the server's copies | A repeated SYN within 1 ms was taken for no late copy. But that time ran from the client's latest packet, which was its reset or its data | The 1 ms holds only while the client has sent nothing but SYNs |
| Picked up midway, a direction had twice its packets | The copy of its first segment was not believed while the receiver repeated an acknowledgement, even one that asked for a later segment | The receiver must be asking for that segment |

On seed 7101 with late copies, the spoiled counts fell from 83 to 18, and the error in `bytes` from 30.7 to 20.5 M. Those two builds also differ in other fixes of that day.

## Cost
None was found: the cases that were right still are.

## Tests
`bursts::a_syns_late_copy_just_after_another_packet_…` and `bursts::a_late_mirror_is_found_midway_though_the_receiver_asks_…` in `crates/tcp`.
