# Who can read records

## Problem
Records hold subscribers' addresses. Under the usual umask of 022, every local user could read the sink, the nodes' data and
`demo`'s directory, and could open a console on loopback.

## Files
| option | fault |
|---|---|
| a mode at each place that creates a file | There are ten, one of them inside `object_store`, and the next one will be forgotten |
| closing only the top directory | It may be a mount point or the user's own, which is not ours to change |
| umask 077, always | Breaks the systemd units, whose 027 lets a group of analysts read |
| umask 077, unless the inherited one already shuts other users out | chosen |

`init` is left out because the services' user must read the configuration that root writes, and `gen` because its traffic is
made up.

## The console
| option | fault |
|---|---|
| a token in the query, exchanged for a cookie | Browsers send a cookie to every port of `localhost`, so another user's server would receive it |
| the caller's user id, from the kernel's socket table | Linux only, and `ssh -L` by another account fails |
| a token as the first segment of every path | chosen. The page's own addresses are all relative, so no script changed |

A link shared from such a console dies with the process. A password keeps links alive, and has no token.
