// Writes a pcap over and over to standard output, stamped with the present, and says how fast it was taken.
// Usage: pipe PCAP FRAMES | crosstap tap --name t --read - --live
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int fd = open(argv[1], O_RDONLY);
    long size = lseek(fd, 0, SEEK_END), total = atol(argv[2]);
    uint8_t *file = mmap(0, size, PROT_READ, MAP_SHARED | MAP_POPULATE, fd, 0), *at = file + 24, out[1 << 15];
    struct timeval half, now;
    write(1, file, 24);
    for (long sent = 0, len; sent < total; write(1, out, len)) {
        gettimeofday(&now, 0);
        if (sent < total / 2) half = now;
        for (len = 0; len < sizeof out - 128; sent++) {
            memcpy(out + len, at, 16 + at[8]);
            memcpy(out + len, (uint32_t[]){now.tv_sec, now.tv_usec}, 8);
            len += 16 + at[8], at += 16 + at[8];
            if (at == file + size) at = file + 24;
        }
    }
    fprintf(stderr, "%.1f M/s\n", total / 2 / ((now.tv_sec - half.tv_sec) * 1e6 + now.tv_usec - half.tv_usec));
}
