/* Counts to 10 in two files that must agree, and resumes from them. See docs/checkpoints.md.
 * Usage: count [FAILING_STEP] */

#include <mayfly.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static int load_step(const char* path) {
  int step = 0;
  FILE* file = fopen(path, "r");
  if (file != NULL && (fscanf(file, "%d", &step) != 1 || fclose(file) != 0)) exit(1);
  return step;
}

static void save_step(const char* path, int step) {
  FILE* file = fopen(path, "w");
  if (file == NULL || fprintf(file, "%d\n", step) < 0 || fclose(file) != 0) exit(1);
}

int main(int argc, char** argv) {
  const int failing_step = argc > 1 ? atoi(argv[1]) : 0;
  const char* root = getenv("MAYFLY_ROOT");
  if (root == NULL || chdir(root) != 0) return 1;
  mkdir("state", 0777);
  int step = load_step("state/model");
  printf("model %d, optimizer %d\n", step, load_step("state/optimizer"));
  while (++step <= 10) {
    save_step("state/model", step);
    if (step == failing_step) return 1;
    save_step("state/optimizer", step);
    /* An MPI program has a barrier before and after this call, which one rank makes. */
    if (mayfly_checkpoint() != 0) return 1;
  }
  return 0;
}
