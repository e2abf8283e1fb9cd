use std::sync::mpsc;

use futures_util::FutureExt;

use super::*;

const HOST: &str = "w1:7000";

/// Each lookup waits for an answer from the sender.
fn scripted() -> (Resolver, mpsc::Sender<Found>) {
    let (answer, answers) = mpsc::channel();
    let answers = Mutex::new(answers);
    (Resolver::new(move |_| lock(&answers).recv().unwrap_or(Ok(Vec::new()))), answer)
}

fn at(last: u8) -> Vec<SocketAddr> {
    vec![([127, 0, 0, last], 7000).into()]
}

fn age_the_answer(resolver: &Resolver) {
    lock(&resolver.names.0).get_mut(HOST).unwrap().found.as_mut().unwrap().1 -= 2 * FRESH_FOR;
}

async fn end_the_lookup(resolver: &Resolver, answer: &mpsc::Sender<Found>, found: Found) {
    let rung = resolver.answered.notified();
    answer.send(found).unwrap();
    rung.await;
}

#[test]
fn a_thousand_askers_share_one_lookup_and_a_stale_answer_is_not_given() {
    let (names, since) = (Names::default(), Instant::now());
    let ((ring, rung), (answer, answered)) = (mpsc::channel(), mpsc::channel::<Found>());
    let answered = Arc::new(Mutex::new(answered));
    let find = |asker, since| {
        let (answered, ring) = (Arc::clone(&answered), ring.clone());
        let look_up = move |_: &str| lock(&answered).recv().unwrap();
        names.find((HOST, since), (asker, move || ring.send(()).unwrap()), look_up)
    };
    assert!((1..=1000).all(|asker| find(asker, since).is_none()));
    assert_eq!(Arc::strong_count(&answered), 2, "more than one lookup runs");
    answer.send(Err("first".into())).unwrap();
    assert_eq!(rung.iter().take(1000).count(), 1000);
    assert_eq!(find(7, since), Some(Err("first".into())));

    let later = Instant::now();
    assert_eq!(find(7, later), None);
    answer.send(Err("second".into())).unwrap();
    rung.recv().unwrap();
    assert_eq!(find(7, later), Some(Err("second".into())));
}

#[tokio::test]
async fn requests_that_give_up_leave_one_lookup_whose_answer_serves_the_next() {
    let (resolver, answer) = scripted();
    assert!((0..1000).all(|_| resolver.addresses(HOST).now_or_never().is_none()));
    assert_eq!(Arc::strong_count(&resolver.look_up), 2, "more than one lookup runs");
    end_the_lookup(&resolver, &answer, Ok(at(1))).await;
    assert_eq!(resolver.addresses(HOST).await.unwrap(), at(1));
}

#[tokio::test]
async fn a_name_leads_where_it_last_did_while_lookups_hang_or_fail_and_then_moves() {
    let (resolver, answer) = scripted();
    answer.send(Err("no such name".into())).unwrap();
    assert_eq!(resolver.addresses(HOST).await.unwrap_err().to_string(), "no such name");
    age_the_answer(&resolver);
    answer.send(Ok(at(1))).unwrap();
    assert_eq!(resolver.addresses(HOST).await.unwrap(), at(1));

    for (found, then) in [(Err("no answer".into()), at(1)), (Ok(at(2)), at(2))] {
        age_the_answer(&resolver);
        assert_eq!(resolver.addresses(HOST).await.unwrap(), at(1));
        end_the_lookup(&resolver, &answer, found).await;
        assert_eq!(resolver.addresses(HOST).await.unwrap(), then);
    }
}
