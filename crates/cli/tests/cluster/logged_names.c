// Preloaded into one process, prints each name that it looks up.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (name) {
        fprintf(stderr, "looking up %s\n", name);
    }
    return real(name, service, hints, found);
}
