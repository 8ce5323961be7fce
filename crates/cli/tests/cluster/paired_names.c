// Preloaded into one process, answers look-ups of names that end in ".pair.test" only two at a time, with 127.0.0.1.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <pthread.h>
#include <string.h>

static pthread_barrier_t pair;

__attribute__((constructor)) static void make_barrier(void) {
    pthread_barrier_init(&pair, NULL, 2);
}

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (name && strstr(name, ".pair.test")) {
        pthread_barrier_wait(&pair);
        name = "127.0.0.1";
    }
    return real(name, service, hints, found);
}
