/* Samples the Python stack of each thread of this process, by its CPU time. For CPython 3.11. */
#define Py_BUILD_CORE
#include <Python.h>
#include <internal/pycore_frame.h>
#include <linux/perf_event.h>
#include <signal.h>
#include <sys/syscall.h>
#include <ucontext.h>

#define CAPACITY (1 << 22)
/* Per sample: the wall time in ms, the instruction pointer, pairs of code and offset, and 0. */
long samples[CAPACITY], sample_end;

static void record_sample(int number, siginfo_t *info, void *context) {
    long stack[200], count = 0;
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    stack[count++] = now.tv_sec * 1000 + now.tv_nsec / 1000000;
    stack[count++] = ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP];
    PyThreadState *state = PyGILState_GetThisThreadState();
    _PyInterpreterFrame *frame = state && state->cframe ? state->cframe->current_frame : 0;
    /* The interpreter sets `current_frame` before it has initialized the frame. */
    for (; (long)frame > 65536 && count < 190; frame = frame->previous) {
        char *chunk = (char *)state->datastack_chunk;
        if (((long)frame & 7) || (long)frame >> 47) break;
        if (!chunk || (long)frame->f_code < 65536) break;
        stack[count++] = (long)frame->f_code;
        stack[count++] = (char *)frame->prev_instr - frame->f_code->co_code_adaptive;
    }
    stack[count++] = 0;
    long start = __sync_fetch_and_add(&sample_end, count);
    if (start + count < CAPACITY) memcpy(samples + start, stack, count * sizeof(long));
}

int start_sampling(long period_ns) {
    struct sigaction action = {.sa_sigaction = record_sample, .sa_flags = SA_SIGINFO | SA_RESTART};
    sigaction(SIGTRAP, &action, 0);
    struct perf_event_attr event = {
        .type = PERF_TYPE_SOFTWARE, .size = sizeof event, .config = PERF_COUNT_SW_TASK_CLOCK,
        .sample_period = period_ns, .inherit = 1, .inherit_thread = 1, .remove_on_exec = 1,
        .sigtrap = 1};
    return syscall(SYS_perf_event_open, &event, 0, -1, -1, 0);
}
