/*
 * Three replicas copy each other's databases (verification.py), while one disk is damaged once, at any time.
 *
 * Checked: an intact database always remains.
 *
 * Abstractions: a copy is one step. Damage is either a flipped bit, which fails a checksum but keeps the fingerprint,
 * or a skipped write, which does the opposite. A write is skipped only at a start. A received database is verified
 * before another member can miss 5,000 writes. Each WEAK_* macro removes one rule, and must lead to a violation.
 */

#define INTACT 0
#define FLIPPED_BIT 1
#define SKIPPED_WRITE 2
#define NONE 3
#define THIRD (3 - source - target)
#define AGREE(first, second) ((databases[first] == SKIPPED_WRITE) == (databases[second] == SKIPPED_WRITE))

#if defined(WEAK_SOURCE_SKIPS_CHECKSUMS)
#define IS_VERIFIED AGREE(source, THIRD)
#elif defined(WEAK_SOURCE_SKIPS_COMPARISON)
#define IS_VERIFIED (databases[source] != FLIPPED_BIT)
#else
#define IS_VERIFIED (databases[source] != FLIPPED_BIT && AGREE(source, THIRD))
#endif

/* The stopped source of a rejoin has no other voter, and checks its checksums and its WAL. */
#ifdef WEAK_UNVERIFIED_REJOIN
#define IS_VERIFIED_ALONE true
#else
#define IS_VERIFIED_ALONE (databases[source] == INTACT)
#endif

/* So does a member whose database a cold start copies, or lets etcd send. */
#ifdef WEAK_UNVERIFIED_COLD_START
#define IS_VERIFIED_STOPPED true
#else
#define IS_VERIFIED_STOPPED (databases[source] == INTACT)
#endif

#ifdef WEAK_UNVERIFIED_RECEIPT
#define RECEIVER NONE
#else
#define RECEIVER target
#endif

byte databases[3], source, target, index, removed = NONE;
byte receiver = NONE; /* A running member that has not yet verified the database which etcd has sent it. */
bool has_damage_occurred;

active proctype cluster() {
    do
    :: atomic {
        select(source : 0 .. 2);
        select(target : 1 .. 2);
        target = (source + target) % 3;
        if
        :: !has_damage_occurred -> databases[source] = FLIPPED_BIT; has_damage_occurred = true
        :: !has_damage_occurred -> databases[source] = SKIPPED_WRITE; has_damage_occurred = true
        :: removed == NONE -> removed = target /* Fenced, failing or outvoted. */
        :: removed == target && IS_VERIFIED -> databases[target] = databases[source]; removed = NONE
        :: removed == THIRD && IS_VERIFIED_ALONE -> databases[target] = databases[source]
        :: IS_VERIFIED_STOPPED -> databases[target] = databases[source]
        :: removed == NONE && receiver == NONE && databases[source] != SKIPPED_WRITE ->
            databases[target] = databases[source]; receiver = RECEIVER
        :: receiver == target && databases[target] != FLIPPED_BIT -> receiver = NONE
        :: receiver == target && removed == NONE -> removed = target; receiver = NONE
        :: databases[target] == FLIPPED_BIT -> /* A snapshot from memory. */
            for (index : 0 .. 2) { databases[index] = (databases[index] == FLIPPED_BIT -> INTACT : databases[index]) }
        :: true
        fi;
        assert(databases[0] == INTACT || databases[1] == INTACT || databases[2] == INTACT)
    }
    od
}
