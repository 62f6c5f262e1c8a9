package dev.piecewise.store.frontend.acl;

import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.function.UnaryOperator;

/**
 * All that {@link ClientAccess} has decided about a request. It keeps none of that itself, so one
 * that is dropped leaves nothing behind.
 *
 * @param request what was asked, something narrower, or a refusal
 * @param edit turns its reply into what the client is told. It is applied once
 * @param mayLogIn whether the next request may be of another login
 * @param revocations {@link ClientAccess#revocations} when it was screened
 */
public record ScreenedRequest(
    ParsedRequest request, UnaryOperator<RespReply> edit, boolean mayLogIn, int revocations) {}
