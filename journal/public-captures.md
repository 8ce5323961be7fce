# Where the public captures disagree with tshark

`crosstap-accuracy public` prints both sides for all 34 files. Packets, bytes and the number of connections agree in all
of them. These files' classifications differed, and each was read packet by packet in tshark 4.0.17. The verdicts are
model-labelled. Cells are retransmissions / reordered / gaps; tshark's gaps are its "previous segment not captured".

| file | crosstap | tshark | why |
|---|---|---|---|
| ndpi-6in4tunnel | 2 / 0 / 0 | 0 / 2 / 0 | Frames 46 and 47 repeat bytes that were seen, with newer IP IDs and timestamps, after a duplicate ACK. |
| tcptrace-dsack | 7 / 0 / 0 | 3 / 4 / 0 | The four follow fast retransmissions, with rising IP IDs, and are the rest of the range that SACK asked for. |
| zeek-pppoe-over-qinq | 25 / 0 / 0 | 23 / 2 / 0 | Frames 57 and 58 repeat frames 50 and 51, 1.5 s later. |
| zeek-smtp | 7 / 0 / 0 | 6 / 1 / 0 | Frame 27 resends frame 22 in a smaller size, with a new IP ID. |
| zeek-ipv6-http-atomic-frag | 0 / 0 / 0 | 1 / 0 / 0 | The request is stored after its ACK, and stamped before it. It was sent once. |
| zeek-ssh-dups | 0 / 0 / 0 | 166 / 0 / 0 | Mirror copies. |
| tcptrace-hardware_dups | 0 / 12 / 0 | 470 / 15 / 0 | Copies on both sides of a router. The 12 are the capture's fault: its stamps step back by several milliseconds, and the reader puts frames in the order of their stamps. In file order neither side has any. |
| tcptrace-fast_reuse | 0 / 0 / 0 | 0 / 0 / 202 | The record headers understate the lengths, and tshark believes them. |
| wireshark-http-ooo | 0 / 4 / 0 | 0 / 5 / 3 | Frames 4 and 5 are identical to the microsecond, so one is a copy. All three holes are filled. |

Two disagreements were crosstap's fault, and are fixed:
- **tcptrace-zwnd** had one retransmission: the probe byte, sent once more just after the window opened. A repeated last
  byte is now a probe once the receiver has stalled at all, not only while its window is shut. That also holds when the
  window's reopening is stamped early.
- **zeek-smtp** briefly lost two: three transmissions of one segment within 0.2 ms were taken for a mirror's burst. Their TCP
  timestamps differ, and are now compared.
