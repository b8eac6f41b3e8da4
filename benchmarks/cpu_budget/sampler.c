// Records the calling thread's Python frames after each 0.5 ms of its CPU time, in the kernel and in libraries too.
// It reads CPython's internal structures, so it is compiled for each interpreter. It supports 3.11 and 3.14.
#define Py_BUILD_CORE 1
#include <Python.h>
#include <fcntl.h>
#include <linux/perf_event.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/syscall.h>

#if PY_MINOR_VERSION == 11
#include <internal/pycore_frame.h>
#define GET_INNERMOST_FRAME(state) (state)->cframe->current_frame
#define GET_CODE_ADDRESS(frame) (long)(frame)->f_code
#else
#include <internal/pycore_interpframe.h>
#define GET_INNERMOST_FRAME(state) (state)->current_frame
#define GET_CODE_ADDRESS(frame) (long)((frame)->f_executable.bits & ~Py_TAG_BITS)
#endif

enum { MAX_WORDS = 1 << 24, MAX_DEPTH = 100, PERIOD_NANOSECONDS = 500000 };

long words[MAX_WORDS];  // A sample is the addresses of its code objects, innermost first, and then -1.
long word_count;
static PyThreadState *thread_state;

static sigjmp_buf sample_end;
static __thread volatile int is_sampling __attribute__((tls_model("initial-exec")));

// The interpreter publishes a frame before it has initialized its links, so a sample can follow an invalid pointer.
static void handle_fault(int signal_number) {
  if (is_sampling) siglongjmp(sample_end, 1);
  signal(signal_number, SIG_DFL);
}

static void record_sample(int signal_number) {
  if (word_count + MAX_DEPTH >= MAX_WORDS) return;
  if (!sigsetjmp(sample_end, 0)) {
    is_sampling = 1;
    _PyInterpreterFrame *volatile frame = GET_INNERMOST_FRAME(thread_state);
    for (int depth = 0; frame && depth < MAX_DEPTH; frame = frame->previous, depth++) {
      words[word_count++] = GET_CODE_ADDRESS(frame);
    }
  }
  is_sampling = 0;
  words[word_count++] = -1;
}

// Return a descriptor whose closing stops the sampling, or -1.
int start_sampling(void) {
  thread_state = PyThreadState_Get();
  sigaction(SIGRTMIN, &(struct sigaction){.sa_handler = record_sample, .sa_flags = SA_RESTART}, NULL);
  sigaction(SIGSEGV, &(struct sigaction){.sa_handler = handle_fault, .sa_flags = SA_NODEFER}, NULL);
  struct perf_event_attr event = {.type = PERF_TYPE_SOFTWARE,
                                  .size = sizeof event,
                                  .config = PERF_COUNT_SW_TASK_CLOCK,
                                  .sample_period = PERIOD_NANOSECONDS};
  int fd = syscall(SYS_perf_event_open, &event, 0, -1, -1, 0);
  fcntl(fd, F_SETSIG, SIGRTMIN);
  fcntl(fd, F_SETOWN_EX, &(struct f_owner_ex){F_OWNER_TID, gettid()});
  return fcntl(fd, F_SETFL, O_ASYNC) ? -1 : fd;
}
