/* Preloaded into a node: delays each fsync by 400 ms while a file named slow-disk is in its working directory. */
#include <sys/syscall.h>
#include <unistd.h>

static int sync_slowly(long syscall_number, int descriptor) {
  if (access("slow-disk", F_OK) == 0) {
    usleep(400000);
  }
  return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return sync_slowly(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_slowly(SYS_fdatasync, descriptor); }
