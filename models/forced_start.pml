/*
 * The first start of a forced genesis on member 0 (start_rules.py), with one disk that returns to its state before it.
 *
 * Checked: once an entry has committed, no second log of that epoch starts.
 * Each WEAK_* macro removes one rule, and must lead to a violation.
 */

#define MAJORITY (REPLICA_COUNT / 2 + 1)
#define FOUNDERS ((1 << MAJORITY) - 1)
#define COUNT(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))

/* Sets of members, as masks. */
byte started, with_log, chosen;
bool has_committed, is_disk_lost;

inline start_genesis() {
    assert(!has_committed);
#ifdef WEAK_START_ALL_REPORTED
    started = started | chosen
#else
    started = started | chosen & FOUNDERS
#endif
}

#ifdef WEAK_ANY_MAJORITY
#define HAS_ENOUGH_REPORTS (chosen & 1 && COUNT(chosen) >= MAJORITY)
#else
#define HAS_ENOUGH_REPORTS ((chosen & FOUNDERS) == FOUNDERS)
#endif

active proctype cluster() {
    do
    :: atomic {
        select(chosen : 1 .. 31);
        chosen = chosen & (1 << REPLICA_COUNT) - 1;
        if
        :: HAS_ENOUGH_REPORTS && !(chosen & with_log) -> start_genesis()
        :: COUNT(chosen & started) >= MAJORITY -> with_log = with_log | chosen & started; has_committed = true
        :: has_committed -> started = started | chosen /* Admissions. */
        :: !is_disk_lost && COUNT(chosen) == 1 -> with_log = with_log & ~chosen; is_disk_lost = true
        :: true
        fi
    }
    od
}
