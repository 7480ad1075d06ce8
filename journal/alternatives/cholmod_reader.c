// Reads a Matrix Market file with CHOLMOD, and prints the values of a small one. cc cholmod_reader.c -lcholmod
#include <suitesparse/cholmod.h>
int main(int n, char** v) {
  cholmod_common c;
  cholmod_start(&c);
  cholmod_sparse* A = cholmod_read_sparse(fopen(v[1], "r"), &c);
  if (!A) return 1;
  if (A->nzmax < 9)
    for (int i = 0; i < ((int*)A->p)[A->ncol]; i++) printf("%g ", ((double*)A->x)[i]);
  puts("");
}
