# ILU's blocks cut constraints off from their unknowns

- **Showed as** a zero pivot on a saddle point of 40,000 rows or more, where the default is several blocks.
- **Cause.** A constraint's pivot comes only from unknowns of its own block.
- **Fix.** Its diagonal gains an estimate of the rest.
- **Test.** `test_ilu_with_constraints_in_another_block_than_their_unknowns`, in `tests/python/test_hard_systems.py`. [hard-systems.md](../hard-systems.md) has the figures.
