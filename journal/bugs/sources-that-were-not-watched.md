# A switch's own frames, a stray frame, a router's interfaces and a bond hid missing traffic

**Found by.** Testers of 0.7.0 and of 0.8.0's fixes, which are models. They showed the first on the real programs, and suspected the others.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a BPDU every 2 s, a dead VXLAN mirror was no gap, and 969 of 969 records were whole | Any control frame showed that tunnels were only drained | Tunnels that end at the host are a source, for which only tunnels vouch | `a_switchs_own_frames_hide_no_dead_mirror_whose_tunnel_ends_at_the_host` |
| After the upgrade from 0.7.0, an ARP ended a dead ERSPAN mirror's gap | 0.7.0 does not note which source was busy, so any frame would do | It takes a TCP packet | `a_tap_that_an_earlier_release_left_dark_stays_so_until_it_shows_tcp` |
| One frame to a second address ended the watch of each VXLAN sender | Two destinations meant traffic | Each must have had TCP for 2 s | `a_stray_frame_to_another_address_ends_no_senders_watch` |
| One of a router's interfaces in a pipe could fall silent | The host was one source | It is one for each interface too | `each_of_a_routers_own_interfaces_is_watched` |
| A bond keeps its carrier if a member loses its own | Only the bond was asked | So is each member | `a_member_is_missed_from_the_loss_of_its_carrier_until_it_is_back_or_taken_out` |
| Stray frames to eight more addresses ended that watch all the same | Nine addresses meant traffic, and none was ever forgotten | They do only before any is in use, and strays are forgotten after a minute | `nor_do_stray_frames_to_many_addresses` |
| A restarted agent took a dead member for a spare | Only the agent remembered its carrier | The kernel's count of carrier changes tells | The bond's test above |

Our kernel has no bonding, so the bond's test asks a bridge for its members. No real bond has been tried.

**Cost.** One request for each of a bond's members, 200 times a second. In a pipe or file, a drained link whose tunnels all lead to one address is a gap, unless it has unicast control frames.
