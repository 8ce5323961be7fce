// Moves a program's code into huge pages: cc -O2 -shared -fPIC -o huge-code.so huge-code.c, and name that in LD_PRELOAD.
#define _GNU_SOURCE
#include <link.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

static const size_t HUGE = 2 << 20;

static int move_code(struct dl_phdr_info *program, size_t size, void *data) {
    for (int at = 0; at < program->dlpi_phnum; at++) {
        const ElfW(Phdr) *part = &program->dlpi_phdr[at];
        size_t begin = program->dlpi_addr + part->p_vaddr;
        size_t from = (begin + HUGE - 1) & -HUGE, to = (begin + part->p_memsz) & -HUGE;
        if (part->p_type != PT_LOAD || !(part->p_flags & PF_X) || from >= to) continue;
        char *room = mmap(0, to - from + HUGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        char *copy = (char *)(((size_t)room + HUGE - 1) & -HUGE);
        if (room == MAP_FAILED || madvise(copy, to - from, MADV_HUGEPAGE)) abort();
        memcpy(copy, (void *)from, to - from);
        if (mprotect(copy, to - from, PROT_READ | PROT_EXEC)) abort();
        if (mremap(copy, to - from, to - from, MREMAP_MAYMOVE | MREMAP_FIXED, from) == MAP_FAILED) abort();
    }
    return 1;
}

__attribute__((constructor)) static void start(void) { dl_iterate_phdr(move_code, 0); }
