/*
 * Three replicas A, B and C under the rules for a fenced member (start_rules.py and membership.fence_member). C can be
 * fenced once, and join again under a new ID. The disk of FAULTY is rolled back to any earlier state, or emptied.
 *
 * Checked: no two members commit different entries at one index, so no committed entry is lost.
 *
 * Abstractions, beyond those of start_rules.pml:
 * - A member votes for and follows anyone, as etcd does while it replays its log. Only a candidate or a leader reads
 *   the membership, as of its commit index. A member may campaign at any time, which covers the failure detector.
 * - The fence needs no delay, so it can hit a member that is running.
 * - The marker is the membership change that follows the removal. A snapshot that covers the removal is not modelled:
 *   with it, etcd rejects the removed ID from its start.
 * - A cold start may copy the best log to any stopped voter, which covers every reason for which a member is left out.
 * - An admission is one step. start_rules.pml checks its barrier.
 *
 * Each WEAK_* macro removes one rule, and must lead to a violation.
 */

#define A 0
#define B 1
#define C 2
#define NONE 3
#define NOBODY 4 /* A vote that no candidate can use. */
#define EACH(index) for (index : 0 .. 2)
#define IF(condition, statements) if :: condition -> statements :: else -> skip fi

#define STOPPED 0
#define FOLLOWER 1
#define CANDIDATE 2
#define LEADER 3

/* A log has 4 bits for each entry: its term and its kind. */
#define DATA 0
#define REMOVAL 1
#define MARKER 2
#define PROMOTION 3
#ifdef WEAK_UNCOMMITTED_MARKER
#define MAX_LENGTH 3 /* Shortens the search with three terms. */
#else
#define MAX_LENGTH 4
#endif
#define PREFIX(log, length) ((log) & ((1 << 4 * (length)) - 1))
#define LAST_TERM(m) (m.length == 0 -> 0 : m.log >> (4 * m.length - 2))
#define RANK(m) (LAST_TERM(m) * 8 + m.length)
#define KIND(log, index) ((log) >> 4 * (index) & 3)
#define ENDS_WITH_OWN_DATA(m) (m.length > 0 && m.log >> 4 * (m.length - 1) == m.term * 4 + DATA)
#define MAX(x, y) ((x) > (y) -> (x) : (y))
/* The changes occur in the order of their kinds, so the highest one in a log gives its membership. */
#define STAGE(log) MAX(MAX(KIND(log, 0), KIND(log, 1)), MAX(KIND(log, 2), KIND(log, 3)))

typedef Member {
    /* On disk. */
    unsigned term : 2;
    unsigned vote : 3 = NONE;
    unsigned length : 3;
    unsigned commit : 3;
    unsigned log : 16;
    bit has_new_id;
    /* In memory. */
    unsigned role : 2 = FOLLOWER
}

Member members[3];
Member backup;
bool has_backup, is_disk_lost, is_disk_empty, has_c_joined;
int committed_log;
byte committed_length;

/* Scratch variables, zero between steps. */
byte actor, target, i, best, stage, latest_stage;
int scratch_log;

#define HAS_LOG(index) (!((index) == FAULTY && is_disk_empty))
#define IS_VOTER(index, at_stage) ((index) != C || \
    ((at_stage) == DATA && !members[C].has_new_id) || ((at_stage) == PROMOTION && members[C].has_new_id))

inline copy_disk(to, from) {
    to.term = from.term; to.vote = from.vote; to.length = from.length; to.commit = from.commit; to.log = from.log;
    to.has_new_id = from.has_new_id
}

inline clear_disk(member) {
    member.term = 0; member.vote = NONE; member.length = 0; member.commit = 0; member.log = 0; member.has_new_id = 0
}

inline read_stages(index) {
    scratch_log = members[index].log;
    latest_stage = STAGE(scratch_log);
    scratch_log = PREFIX(scratch_log, members[index].commit);
    stage = STAGE(scratch_log);
    scratch_log = 0
}

inline adopt_term(index, new_term) {
    IF(members[index].term < (new_term),
        members[index].term = new_term; members[index].vote = NONE; members[index].role = FOLLOWER)
}

inline finish_step() {
    actor = 0; target = 0; i = 0; best = 0; stage = 0; latest_stage = 0
}

inline request_vote() {
    adopt_term(target, members[actor].term);
    IF(RANK(members[target]) <= RANK(members[actor]) && (members[target].vote == NONE || members[target].vote == actor),
        members[target].vote = actor; members[actor].role = LEADER)
}

inline commit_log() {
    assert(PREFIX(committed_log, members[actor].length) == PREFIX(members[actor].log, committed_length));
    members[actor].commit = members[actor].length;
    IF(members[actor].length > committed_length,
        committed_log = members[actor].log; committed_length = members[actor].length)
}

inline replicate() {
    adopt_term(target, members[actor].term);
    members[target].role = FOLLOWER;
    members[target].log = members[actor].log;
    members[target].length = members[actor].length;
    members[target].commit = MAX(members[target].commit, members[actor].commit);
    IF(IS_VOTER(target, stage) && LAST_TERM(members[actor]) == members[actor].term, commit_log())
}

/* etcd counts what a learner had acknowledged before its promotion, and sends the commit index only later. */
inline count_earlier_copy() {
    read_stages(actor);
    IF(members[actor].role == LEADER && stage == PROMOTION && IS_VOTER(C, stage) &&
            members[C].role != STOPPED && members[C].term <= members[actor].term,
        best = members[C].commit; replicate(); members[C].commit = best)
}

/* With two or three voters, any two are a quorum. So one vote elects a candidate, and one copy commits an entry. */
inline exchange_message() {
    read_stages(actor);
#ifdef WEAK_CAMPAIGN_BEFORE_REPLAY
    IF(members[actor].role != LEADER, stage = DATA);
#endif
    if
    :: members[actor].role == STOPPED || !IS_VOTER(actor, stage) -> skip
    :: else ->
        if
        :: actor == target ->
            IF(members[actor].term < MAX_TERM,
                adopt_term(actor, members[actor].term + 1); members[actor].vote = actor; members[actor].role = CANDIDATE)
        :: actor != target && members[target].role != STOPPED && members[target].term <= members[actor].term ->
            if
            :: members[actor].role == CANDIDATE && IS_VOTER(target, stage) -> request_vote()
            :: members[actor].role == LEADER && (IS_VOTER(target, stage) || members[target].has_new_id) -> replicate()
            :: else -> skip
            fi
        :: else -> skip
        fi
    fi
}

/* `target` is 0 for data, and otherwise the next membership change, of which only one can be pending. */
inline append_entry() {
    read_stages(actor);
    IF(members[actor].role == LEADER && IS_VOTER(actor, stage) && members[actor].length < MAX_LENGTH &&
            ((target == 0 && !ENDS_WITH_OWN_DATA(members[actor])) || (target == 1 && stage == latest_stage && (stage < MARKER || (stage == MARKER && has_c_joined)))),
        members[actor].log = members[actor].log |
            (members[actor].term * 4 + (target == 0 -> DATA : stage + 1)) << 4 * members[actor].length;
        members[actor].length++)
}

/* A quorum of the other two has just committed the leader's whole log. */
inline admit_member() {
    read_stages(actor);
    i = 3 - actor - target;
    IF(members[actor].role == LEADER && members[target].role == STOPPED && members[i].role == FOLLOWER &&
            IS_VOTER(actor, stage) && IS_VOTER(i, stage) && members[i].term == members[actor].term &&
            members[i].log == members[actor].log && members[actor].commit == members[actor].length &&
            LAST_TERM(members[actor]) == members[actor].term && stage != REMOVAL,
        IF(!HAS_LOG(target) || !IS_VOTER(target, stage),
            copy_disk(members[target], members[actor]);
            IF(target == FAULTY, is_disk_empty = false);
            IF(target == C && stage != DATA, members[C].has_new_id = 1; has_c_joined = true));
        members[target].term = members[actor].term; members[target].vote = NOBODY; members[target].role = FOLLOWER)
}

inline start_two(first, second) {
    members[first].role = FOLLOWER; members[second].role = FOLLOWER
}

#if defined(WEAK_IGNORE_REMOVED_LOG)
#define MAY_HAVE_COMMITTED members[C].has_new_id
#elif defined(WEAK_IGNORE_PROMOTED_LOG)
#define MAY_HAVE_COMMITTED (!members[C].has_new_id)
#else
#define MAY_HAVE_COMMITTED (!members[C].has_new_id || STAGE(members[C].log) == PROMOTION)
#endif

inline copy_entries(source, receiver) {
    adopt_term(receiver, members[source].term);
    members[receiver].role = STOPPED;
    members[receiver].log = members[source].log;
    members[receiver].length = members[source].length;
    members[receiver].commit = MAX(members[receiver].commit, members[source].commit)
}

/* All three are stopped, and `actor` has the best log, but is slow or fails to start. */
inline copy_best_log() {
    i = 3 - actor - target;
    read_stages(actor);
    IF(HAS_LOG(target) && IS_VOTER(target, stage) && IS_VOTER(target, latest_stage) &&
            RANK(members[actor]) > RANK(members[target]) && RANK(members[actor]) >= RANK(members[i]),
        members[actor].role = STOPPED; members[i].role = STOPPED; copy_entries(actor, target))
}

/* All three are stopped. `best` is the best voter, and `target` is the one to start with it. */
inline start_with_all_reports() {
    EACH(i) { members[i].role = STOPPED }
    best = actor;
    EACH(i) {
        IF(HAS_LOG(i) && (!HAS_LOG(best) ||
            RANK(members[i]) * 8 + members[i].commit > RANK(members[best]) * 8 + members[best].commit), best = i)
    }
    read_stages(best);
    i = IS_VOTER(C, stage) && IS_VOTER(C, latest_stage);
    IF(best == C && !i,
        best = (!HAS_LOG(B) || RANK(members[A]) * 8 + members[A].commit > RANK(members[B]) * 8 + members[B].commit ||
            (actor == A && RANK(members[A]) == RANK(members[B]) && members[A].commit == members[B].commit) -> A : B);
        read_stages(best);
        /* The copy ends this step, and the next one plans again. */
        IF(RANK(members[C]) > RANK(members[best]) && MAY_HAVE_COMMITTED, copy_entries(C, best); target = best)
    );
    IF(target != best && (target != C || i),
        if
        :: HAS_LOG(target) -> start_two(best, target)
        :: else -> IF(target != C && latest_stage != DATA && stage != PROMOTION, is_disk_empty = false; start_two(best, target))
        fi)
}

/* C is unreachable, and may be running. */
inline start_fenced_pair() {
    best = 0;
    for (i : A .. B) {
        read_stages(i);
#if defined(WEAK_NO_MARKER)
        best = best + (HAS_LOG(i) && stage != DATA && latest_stage != PROMOTION)
#elif defined(WEAK_IGNORE_PENDING_PROMOTION)
        best = best + (HAS_LOG(i) && stage == MARKER)
#elif defined(WEAK_UNCOMMITTED_MARKER)
        best = best + (HAS_LOG(i) && stage != DATA && latest_stage == MARKER)
#else
        best = best + (HAS_LOG(i) && stage == MARKER && latest_stage == MARKER)
#endif
    }
#ifdef WEAK_FENCE_IN_ONE_LOG
    IF(best == 1 && HAS_LOG(B), best = 2);
#endif
#ifdef WEAK_REJOIN_WITHOUT_THIRD
    IF(best == 1 && !HAS_LOG(B), best = 2; is_disk_empty = false);
#endif
    IF(best == 2,
        /* The skip past every term, as in start_rules.pml. */
        stage = MAX(MAX(members[A].term, members[B].term), members[C].term);
        for (i : A .. B) { members[i].term = stage; members[i].vote = NOBODY }
        start_two(A, B))
}

inline lose_disk() {
    copy_disk(members[FAULTY], backup);
    members[FAULTY].role = STOPPED;
    is_disk_empty = !has_backup; is_disk_lost = true; has_backup = false;
    clear_disk(backup)
}

#define STEP(action, first, second) :: d_step { actor = first; target = second; action(); finish_step() }
#define EACH_PAIR(action) STEP(action, A, B) STEP(action, A, C) STEP(action, B, A) STEP(action, B, C) \
    STEP(action, C, A) STEP(action, C, B)

active proctype cluster() {
    do
    EACH_PAIR(exchange_message) EACH_PAIR(start_with_all_reports) EACH_PAIR(admit_member)
    EACH_PAIR(copy_best_log) STEP(count_earlier_copy, A, C) STEP(count_earlier_copy, B, C)
    STEP(exchange_message, A, A) STEP(exchange_message, B, B) STEP(exchange_message, C, C)
    STEP(start_with_all_reports, A, A) STEP(start_with_all_reports, B, B) STEP(start_with_all_reports, C, C)
    STEP(append_entry, A, 0) STEP(append_entry, B, 0) STEP(append_entry, C, 0)
    STEP(append_entry, A, 1) STEP(append_entry, B, 1) STEP(append_entry, C, 1)
    :: d_step { start_fenced_pair(); finish_step() }
    :: d_step { members[C].role = STOPPED }
    :: d_step { !has_backup && !is_disk_lost -> copy_disk(backup, members[FAULTY]); has_backup = true }
    :: d_step { !is_disk_lost -> lose_disk() }
    od
}
