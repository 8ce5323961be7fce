# Three habits of the S3 library, a mount and a capability

## S3
Read in `object_store` 0.14.3, which has no option for any of them.

| Fault | Cause | Fix |
|---|---|---|
| One 409 ended `analyze` with "already exists" | Every 409 becomes `AlreadyExists`, and only conditional writes repeat it. S3 says "exists" with 412 | The HTTP layer turns a 409 into a failed request, which is repeated for every method |
| `prefix//notes.txt` failed every report | One key that is no `Path` fails its whole page | The HTTP layer drops such entries from the listing |
| A container's credentials beat `AWS_METADATA_ENDPOINT`, and were refused alone | The library's order, and our own list of sources | One table of sources; only the first whole one reaches the library |

Mapping `AlreadyExists` in our own retry loop would have left reads and listings failing. Stepping over a bad key with `start-after` would lose the good keys before it on that page.
The fixes and their unit tests add about 140 lines.

## The sink's mount
`RequiresMountsFor` stopped the node when the mount failed. `WantsMountsFor` needs systemd 256, and would make the start wait for a mount that hangs. The unit has `Wants=` alone.
It was checked with `systemd-analyze verify`, and not run.

## NET_RAW in a container
A process that is not root has no effective capability after `exec`, whatever its bounding set holds. No container engine was run. With `setpriv --reuid 7400 --bounding-set …`:

| Program | Bounding set | Result |
|---|---|---|
| plain, `tap --interface lo` | `net_raw` | "capturing needs root or the CAP_NET_RAW capability" |
| with `cap_net_raw=ep`, `tap --interface lo` | `net_raw` | opens the interface |
| with `cap_net_raw=ep`, `--version` | none | `exec` fails with EPERM |
| through the entry point, `--version` | none | runs |

So the capability is on a copy, which only `--interface` runs. `cap_net_raw=p` on the one program was not tried: it would put every command in the loader's secure mode, which drops `TMPDIR`.
