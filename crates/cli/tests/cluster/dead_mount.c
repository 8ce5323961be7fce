// Preloaded into one process. A sync of a file under $DEAD_MOUNT that begins while $DEAD_MOUNT/dead exists never returns.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    const char *mount = getenv("DEAD_MOUNT");
    char link[64], path[4096] = {0}, flag[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    snprintf(flag, sizeof flag, "%s/dead", mount);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, mount) && access(flag, F_OK) == 0)
        for (;;) pause();
    return syscall(SYS_fsync, file);
}
