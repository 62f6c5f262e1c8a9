/* TwoPhase for SPIN, packed into bit sets and with one indivisible step for each action, so that it
   has the same states as the specification. The script beside this defines N and EVERY_MANAGER. */
#define ALL ((1 << N) - 1)
#define BIT(m) (1 << m)
#define HAS(set, m) (((set) & BIT(m)) != 0)
#define WORKING(m) !HAS(prepared | committed | aborted, m)
#define CONSISTENT assert(committed == 0 || aborted == 0)

short prepared, committed, aborted; /* the managers in each stage */
short voted, heard;                 /* whose vote was sent, and whose was received */
bit toldCommit, toldAbort;

#define UNDECIDED !(toldCommit || toldAbort)
#define MANAGER(m) \
  :: d_step { WORKING(m) -> prepared = prepared | BIT(m); voted = voted | BIT(m) } \
  :: d_step { WORKING(m) -> aborted = aborted | BIT(m); CONSISTENT } \
  :: d_step { UNDECIDED && HAS(voted & ~heard, m) -> heard = heard | BIT(m) } \
  :: d_step { toldCommit && !HAS(committed, m) -> prepared = prepared & ~BIT(m); committed = committed | BIT(m); CONSISTENT } \
  :: d_step { toldAbort && !HAS(aborted, m) -> prepared = prepared & ~BIT(m); aborted = aborted | BIT(m); CONSISTENT }

active proctype twoPhase() {
  do
  :: d_step { UNDECIDED && heard == ALL -> toldCommit = 1 }
  :: d_step { UNDECIDED -> toldAbort = 1 }
  EVERY_MANAGER
  od
}
