/*
 * The first step from three voters to five: A, B and C vote, and the learner D is promoted (start_rules.py). The fifth
 * replica is a removed learner, so any three of these four make four reports with a log. The disk of FAULTY is rolled
 * back to any earlier state, or emptied.
 *
 * Checked: no two members commit different entries at one index, so no committed entry is lost.
 *
 * Abstractions, beyond those of fencing.pml:
 * - An election or a commit counts the running members' current votes or logs.
 * - There is no admission, so a member that a cold start leaves out stays stopped until the next one.
 *
 * Each WEAK_* macro removes one rule, and must lead to a violation.
 */

#define A 0
#define B 1
#define C 2
#define D 3
#define NONE 4
#define NOBODY 5 /* A vote that no candidate can use. */
#define EACH(index) for (index : 0 .. 3)
#define IF(condition, statements) if :: condition -> statements :: else -> skip fi

#define STOPPED 0
#define FOLLOWER 1
#define CANDIDATE 2
#define LEADER 3

/* A log has 4 bits for each entry: its term, and 1 for the promotion. */
#define MAX_LENGTH 2
#define PREFIX(log, length) ((log) & ((1 << 4 * (length)) - 1))
#define LAST_TERM(m) (m.length == 0 -> 0 : m.log >> (4 * m.length - 2))
#define RANK(index) (LAST_TERM(members[index]) * 4 + members[index].length)
#define ORDER(index) (RANK(index) * 4 + members[index].commit)
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define HAS_PROMOTION(index) ((members[index].log & 17) != 0)
#define KNOWS_PROMOTION(index) ((PREFIX(members[index].log, members[index].commit) & 17) != 0)
#define IS_VOTER(index, observer) ((index) != D || KNOWS_PROMOTION(observer))
#define QUORUM_SIZE(observer) (2 + KNOWS_PROMOTION(observer))
#define CAN_ANSWER(index) \
    (IS_VOTER(index, actor) && members[index].role != STOPPED && members[index].term == members[actor].term)
#define HAS_LOG(index) (!((index) == FAULTY && is_disk_empty))
#define REPORTS_LOG(index) (HAS_LOG(index) && (index) != missing)

typedef Member {
    /* On disk. */
    unsigned term : 2;
    unsigned vote : 3 = NONE;
    unsigned length : 2;
    unsigned commit : 2;
    unsigned log : 8;
    /* In memory. */
    unsigned role : 2 = FOLLOWER
}

Member members[4];
Member backup;
bool has_backup, is_disk_lost, is_disk_empty;
byte committed_log, committed_length;

/* Scratch variables, zero between steps. */
byte actor, target, missing, i, best, count, quorum_size;

inline copy_disk(to, from) {
    to.term = from.term; to.vote = from.vote; to.length = from.length; to.commit = from.commit; to.log = from.log
}

inline adopt_term(index, new_term) {
    IF(members[index].term < (new_term), members[index].term = new_term; members[index].vote = NONE)
}

inline copy_log(source, receiver) {
    adopt_term(receiver, members[source].term);
    members[receiver].log = members[source].log;
    members[receiver].length = members[source].length;
    members[receiver].commit = MAX(members[receiver].commit, members[source].commit)
}

inline request_vote() {
    IF(members[target].term < members[actor].term, members[target].role = FOLLOWER);
    adopt_term(target, members[actor].term);
    IF(RANK(target) <= RANK(actor) && members[target].vote == NONE, members[target].vote = actor);
    EACH(i) {
        /* A repeated request, as from a disk that forgot the first, is checked against the log again. */
        count = count + (CAN_ANSWER(i) && members[i].vote == actor && RANK(i) <= RANK(actor))
    }
    IF(count >= QUORUM_SIZE(actor), members[actor].role = LEADER)
}

inline replicate() {
    copy_log(actor, target);
    members[target].role = FOLLOWER;
    EACH(i) { count = count + (CAN_ANSWER(i) && members[i].log == members[actor].log) }
    IF(count >= QUORUM_SIZE(actor) && LAST_TERM(members[actor]) == members[actor].term,
        assert(PREFIX(committed_log, members[actor].length) == PREFIX(members[actor].log, committed_length));
        members[actor].commit = members[actor].length;
        IF(members[actor].length > committed_length,
            committed_log = members[actor].log; committed_length = members[actor].length))
}

inline exchange_message() {
    if
    :: actor == target && members[actor].role != STOPPED && IS_VOTER(actor, actor) && members[actor].term < MAX_TERM ->
        members[actor].term++; members[actor].vote = actor; members[actor].role = CANDIDATE
    :: actor != target && members[target].role != STOPPED && members[target].term <= members[actor].term ->
        if
        :: members[actor].role == CANDIDATE && IS_VOTER(target, actor) -> request_vote()
        :: members[actor].role == LEADER -> replicate()
        :: else -> skip
        fi
    :: else -> skip
    fi
}

/* `target` is 1 for the promotion. */
inline append_entry() {
    IF(members[actor].role == LEADER && members[actor].length < MAX_LENGTH && target <= !HAS_PROMOTION(actor),
        members[actor].log = members[actor].log | (members[actor].term * 4 + target) << 4 * members[actor].length;
        members[actor].length++)
}

#ifdef WEAK_COUNT_LEARNER_LOGS
#define HAS_ENOUGH_LOGS (count >= quorum_size)
#else
#define HAS_ENOUGH_LOGS (count >= 3 || missing == NONE)
#endif

#define MUST_COPY (REPORTS_LOG(D) && HAS_PROMOTION(D) && RANK(D) > RANK(best))

#ifdef WEAK_SECOND_BEST_LOG
#define COPIES_TO_SECOND (missing != NONE)
#else
#define COPIES_TO_SECOND true
#endif

#ifdef WEAK_THIRD_KEEPS_LOG
#define COPIES_TO_THIRD false
#else
#define COPIES_TO_THIRD (missing != NONE)
#endif

/* `missing` may be running. `actor` wins a tie for the best log, and `target` is the second to start. */
inline start_members() {
    EACH(i) { IF(i != missing, members[i].role = STOPPED) }
    best = actor;
    EACH(i) { IF(REPORTS_LOG(i) && IS_VOTER(i, i) && ORDER(i) > ORDER(best), best = i) }
    EACH(i) { count = count + (REPORTS_LOG(i) && IS_VOTER(i, best)) }
    quorum_size = 2 + HAS_PROMOTION(best);
    IF(missing == NONE && count == 2 && quorum_size == 3 && HAS_LOG(D), count = 3);
    if
    :: MUST_COPY -> copy_log(D, best) /* The next step plans again. */
    :: !MUST_COPY && HAS_ENOUGH_LOGS && count >= quorum_size && target != best && REPORTS_LOG(target) &&
            IS_VOTER(target, best) ->
        IF(missing != NONE,
            /* The skip past every term, as in start_rules.pml. */
            count = 0;
            EACH(i) { count = MAX(count, members[i].term) }
            EACH(i) { IF(i != missing, members[i].term = count; members[i].vote = NOBODY) });
        members[best].role = FOLLOWER; members[target].role = FOLLOWER;
        IF(quorum_size == 3,
            /* The third is D only if no other has a log. */
            IF(COPIES_TO_SECOND, copy_log(best, target));
            EACH(i) {
                IF(quorum_size == 3 && REPORTS_LOG(i) && members[i].role == STOPPED,
                    IF(COPIES_TO_THIRD, copy_log(best, i)); members[i].role = FOLLOWER; quorum_size = 0)
            })
    :: else -> skip
    fi
}

inline start_if_voter() {
    IF(REPORTS_LOG(actor) && IS_VOTER(actor, actor), start_members())
}

inline lose_disk() {
    copy_disk(members[FAULTY], backup);
    members[FAULTY].role = STOPPED;
    is_disk_empty = !has_backup; is_disk_lost = true; has_backup = false;
    backup.term = 0; backup.vote = NONE; backup.length = 0; backup.commit = 0; backup.log = 0
}

#define STEP(action, third) :: d_step { missing = third; action(); \
    actor = 0; target = 0; missing = 0; i = 0; best = 0; count = 0; quorum_size = 0 }

active proctype cluster() {
    do
    :: atomic {
        select(actor : 0 .. 3);
        select(target : 0 .. 3);
        if
        STEP(exchange_message, NONE) STEP(append_entry, NONE)
        /* A and C are interchangeable. */
        STEP(start_if_voter, NONE) STEP(start_if_voter, C) STEP(start_if_voter, D)
        fi
    }
    :: d_step { !has_backup && !is_disk_lost -> copy_disk(backup, members[FAULTY]); has_backup = true }
    :: d_step { !is_disk_lost -> lose_disk() }
    od
}
