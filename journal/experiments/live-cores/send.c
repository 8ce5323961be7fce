// Sends a pcap's frames over and over, padded to their length on the wire, as fast as it can or at a rate.
// Usage: send INTERFACE PCAP FRAMES THREADS plain|vxlan|erspan [FRAMES_PER_SECOND]
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { BURST = 64 };
static uint8_t **records;
static long count, total;
static atomic_long next;
static char **args;
static double rate, began;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

// Writes the outer headers for a frame of `len` bytes, and returns their length. Each thread is an ERSPAN session.
static int wrap(uint8_t *out, int len, int session, uint32_t number) {
    if (args[5][0] == 'p') return 0;
    int is_vxlan = args[5][0] == 'v', ip = len + 36, udp = len + 16;
    uint8_t outer[] = {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 8, 0, 0x45, 0, ip >> 8, ip, 0, 0, 0, 0,
                       64, is_vxlan ? 17 : 47, 0, 0, 192, 0, 2, 1, 192, 0, 2, 2};
    uint8_t vxlan[16] = {0xc0, 0, 0x12, 0xb5, udp >> 8, udp, 0, 0, 8, 0, 0, 0, 0, 0, 1};
    uint8_t erspan[16] = {0x10, 0, 0x88, 0xbe, number >> 24, number >> 16, number >> 8, number, 0x10, 0, 0, session};
    memcpy(out, outer, 34);
    memcpy(out + 34, is_vxlan ? vxlan : erspan, 16);
    return 50;
}

static void *run(void *thread) {
    int fd = socket(AF_PACKET, SOCK_RAW, 0), one = 1;
    struct sockaddr_ll address = {.sll_family = AF_PACKET, .sll_ifindex = if_nametoindex(args[1])};
    setsockopt(fd, SOL_PACKET, PACKET_QDISC_BYPASS, &one, sizeof one);
    if (bind(fd, (void *)&address, sizeof address)) perror("bind"), exit(1);
    uint8_t frames[BURST][1600] = {0};
    struct iovec parts[BURST];
    struct mmsghdr messages[BURST] = {0};
    for (long first, number = 0; (first = atomic_fetch_add(&next, BURST)) < total;) {
        if (first == total / 2 / BURST * BURST) puts("half"), fflush(stdout);
        while (rate && first / rate > now() - began) usleep(200);
        for (int at = 0; at < BURST; at++) {
            uint32_t header[4];
            memcpy(header, records[(first + at) % count], 16);
            int outer = wrap(frames[at], header[3], (long)thread, number++);
            memcpy(frames[at] + outer, records[(first + at) % count] + 16, header[2]);
            parts[at] = (struct iovec){frames[at], outer + header[3]};
            messages[at].msg_hdr = (struct msghdr){.msg_iov = &parts[at], .msg_iovlen = 1};
        }
        if (sendmmsg(fd, messages, BURST, 0) != BURST) perror("sendmmsg"), exit(1);
    }
    return 0;
}

int main(int argc, char **argv) {
    args = argv, total = atol(argv[3]), rate = argc > 6 ? atof(argv[6]) : 0;
    int fd = open(argv[2], O_RDONLY);
    long size = lseek(fd, 0, SEEK_END);
    uint8_t *file = mmap(0, size, PROT_READ, MAP_SHARED | MAP_POPULATE, fd, 0);
    records = malloc(size / 64 * sizeof *records);
    for (uint8_t *at = file + 24; at < file + size; at += 16 + at[8] + 256 * at[9]) records[count++] = at;
    pthread_t threads[64];
    began = now();
    for (long at = 0; at < atoi(argv[4]); at++) pthread_create(&threads[at], 0, run, (void *)at);
    for (long at = 0; at < atoi(argv[4]); at++) pthread_join(threads[at], 0);
    printf("%.1f\n", total / (now() - began) / 1e6);
}
